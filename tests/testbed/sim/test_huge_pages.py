from ridgemesh.testbed.sim.huge_pages import collapse_heap_pages, list_heap_ranges

MAPS = """\
00400000-00a00000 rw-p 00000000 fe:00 1234 /usr/lib/a library.so
01000000-02000000 rw-p 00000000 00:00 0    [heap]
03000000-03001000 rw-p 00000000 00:00 0
04000000-05000000 ---p 00000000 00:00 0
06000000-06400000 rw-p 00000000 00:00 0
07000000-07800000 rw-p 00000000 00:00 0    [stack]
"""


def test_only_large_anonymous_writable_mappings_are_listed():
    assert list_heap_ranges(MAPS) == [range(0x1000000, 0x2000000), range(0x6000000, 0x6400000)]


def test_collapse_keeps_the_contents_of_the_heap():
    data = bytearray(range(256)) * 32_768
    collapse_heap_pages()
    assert data == bytes(range(256)) * 32_768
