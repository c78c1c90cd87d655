# Flow control

This replaces the designs of [credit.md](credit.md) and [backpressure.md](backpressure.md).
