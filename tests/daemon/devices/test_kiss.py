from hypothesis import given, settings
from hypothesis import strategies as st

from ridgemesh.daemon.devices.kiss import KissDecoder, encode_kiss_frame

special_bytes = st.lists(st.sampled_from(b"\xc0\xdb\xdc\xdd\x00"), max_size=20).map(bytes)


def test_kiss_encoding_escapes_delimiters():
    assert encode_kiss_frame(0, b"\xc0a\xdb") == b"\xc0\x00\xdb\xdca\xdb\xdd\xc0"


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 255), special_bytes)), st.integers(1, 30))
def test_kiss_frames_survive_any_split(frames, chunk_bytes):
    stream = b"".join(encode_kiss_frame(*frame) for frame in frames)
    decoder = KissDecoder(20)
    chunks = (stream[offset : offset + chunk_bytes] for offset in range(0, len(stream), chunk_bytes))
    assert [frame for chunk in chunks for frame in decoder.decode_frames(chunk)] == frames


def test_kiss_decoder_discards_partial_and_oversized_frames():
    stream = b"banner" + b"".join(encode_kiss_frame(0, bytes(size)) for size in (21, 9999, 20))
    assert KissDecoder(20).decode_frames(stream) == [(0, bytes(20))]
