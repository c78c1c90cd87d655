package ledgerrpc

// Bundle is the former name of Entry.
type Bundle = Entry

// KindBundle is the former name of KindEntry.
const KindBundle = KindEntry

// The former names of NewEntry and DecodeEntry.
var NewBundle, DecodeBundle = NewEntry, DecodeEntry
