# Nested fields ended a coordinator

**Found by:** the tester of outsiders, a model

**Symptom:** One unsigned packet raised an exception with msgpack 1.0 or 1.1.

**Cause:** `parse_message` encodes a stamped message again, and the encoder allows less nesting than the decoder.

**Fix:** That error becomes `MalformedPacketError`.

**Test:** `tests/backbone/test_serialization.py`. A copy of the script that installs msgpack 1.1.0 with uv passes on real processes.

**Cost:** None.
