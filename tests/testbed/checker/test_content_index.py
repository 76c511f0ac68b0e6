from random import Random

from ridgemesh.testbed.checker.replies import ContentIndex


def test_index_finds_what_a_linear_search_finds():
    random, index, contents = Random(1), ContentIndex(), []

    def draw_bytes(size_bytes):
        return bytes(random.choices(range(3), k=size_bytes))

    for _ in range(3000):
        content = draw_bytes(random.randint(5, 11))
        if content not in contents:
            index.add_content(content)
            contents.append(content)
        if random.random() < 0.7:
            index.remove_content(contents.pop(random.randrange(len(contents))))
        plaintext = draw_bytes(random.randrange(40))
        assert index.find_content(plaintext) == next(filter(plaintext.__contains__, contents), b"")
