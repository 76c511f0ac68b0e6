import pytest

from ridgemesh.node.planning.advice import CellUse, find_advice


@pytest.mark.parametrize(
    ("cells", "expected_advice"),
    [
        ({1: (0, 10, 0.6), 2: (1, 40, 0.5)}, {}),
        ({1: (0, 60, 0.9), 2: (1, 10, 0.3), 3: (0, 5, 0.2)}, {1: "add_relay"}),
        ({1: (0, 10, 0.9), 2: (1, 20, 0.5), 3: (1, 5, 0.6), 4: (3, 30, 0.5)}, {3: "add_uplink"}),
        ({1: (0, 10, 0.7), 2: (1, 10, 0.9), 3: (2, 40, 0.8)}, {2: "add_uplink"}),
        ({1: (2, 10, 0.1), 2: (1, 10, 0.1)}, {}),
    ],
)
def test_advice_names_the_limit_of_each_busy_tree(cells, expected_advice):
    assert find_advice({relay: CellUse(*cell) for relay, cell in cells.items()}) == expected_advice
