package wire

// MaxQueryIDs bounds each list of identifiers in a message.
const MaxQueryIDs = 1 << 16
