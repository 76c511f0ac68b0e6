"""The templates of generated messages."""

from random import Random

_LANDMARKS = (
    "north ridge", "the saddle", "upper basin", "creek crossing", "old mine road", "trailhead",
    "scree slope", "hut", "east gully", "tree line", "lower falls", "helispot",
)  # fmt: skip
_ITEMS = (
    "blue jacket", "boot print", "water bottle", "fire ring", "torn glove", "candy wrapper",
    "trekking pole", "headlamp",
)  # fmt: skip
FIELD_TEXTS = (
    "Team {number} at {landmark}, all ok",
    "Segment {number}{letter} done, POD {small}%, nothing found",
    "Copy",
    "Moving to {landmark}, ETA {small} min",
    "Found {item} {large} m below {landmark}, flagged and photographed",
    "Visibility down to {small} m at {landmark}, wind picking up. Request instructions",
    "One member with a twisted ankle, walking out via {landmark}. No medic needed",
    "Need water and batteries at {landmark} by {time}",
    "Heard a whistle, bearing {large} from {landmark}. Holding position and calling",
)
BASE_TEXTS = (
    "Copy, continue",
    "Team {number} proceed to {landmark} and search segment {number}{letter}",
    "Return to {landmark} by {time}, storm expected",
    "Family confirms the {item}. Concentrate within {large} m of {landmark}",
    "Helicopter at {landmark} {time}, keep the area clear",
    "Status?",
)


def generate_text(random: Random, templates: tuple[str, ...]) -> str:
    return random.choice(templates).format(
        number=random.randint(1, 99),
        letter=random.choice("ABCDEF"),
        small=random.randrange(10, 95, 5),
        large=random.randrange(20, 360, 5),
        time=f"{random.randint(6, 21):02}:{random.randrange(0, 60, 5):02}",
        landmark=random.choice(_LANDMARKS),
        item=random.choice(_ITEMS),
    )
