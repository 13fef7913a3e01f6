"""What thirty artists ask of a farm, drawn from a seed. It knows nothing of Ferry but its options."""

import dataclasses
import random

ARTISTS = 30
# Of an artist's sittings, on average. Some never send a final, and some send little else.
SHARE_OF_FINALS = 0.12
LONGEST_BURST = 5
CHANCE_OF_CANCELLING = {"draft": 0.06, "crop": 0.06, "final": 0.2}


@dataclasses.dataclass(frozen=True)
class Look:
    """One image that artists ask for, time and again."""

    kind: str  # draft, crop or final
    scene: str
    shot: str
    resolution: str
    spp: int
    crop: str | None = None

    def options(self):
        crop = ("--crop", self.crop) if self.crop else ()
        return ("--shot", self.shot, "--resolution", self.resolution, "--spp", self.spp, *crop)

    def __str__(self):
        return "-".join(map(str, (self.scene, *self.options()[1::2])))


@dataclasses.dataclass(frozen=True)
class Request:
    at: float  # In seconds, as all times here.
    artist: str
    look: Look
    priority: int
    cancel_after: float | None
    work: float  # What it would take of an idle farm, up to its cancelling.


def looks_of(scene, shot, resolution, spp):
    """A final, drafts at half its width with a quarter and an eighth of its samples, and two crops of
    a twenty-fifth of it."""
    width, height = map(int, resolution.split("x"))
    half = f"{width // 2}x{height // 2}"
    crops = [
        f"{width * x // 5},{height * y // 5},{width * (x + 1) // 5},{height * (y + 1) // 5}"
        for x, y in ((2, 2), (1, 3))
    ]
    return [
        *(Look("draft", scene, shot, half, max(1, spp // fewer)) for fewer in (4, 8)),
        *(Look("crop", scene, shot, resolution, spp, crop) for crop in crops),
        Look("final", scene, shot, resolution, spp),
    ]


def zipf(count):
    return [1 / rank for rank in range(1, count + 1)]


class Artist:
    """Keeps mostly to one camera, and has their own taste for finals, bursts and priority."""

    def __init__(self, name, views, draw):
        self.name = name
        self.views = views
        self.own_view = draw.choices(views, zipf(len(views)))[0]
        self.share_of_finals = draw.expovariate(1 / SHARE_OF_FINALS)
        self.longest_burst = draw.randint(1, LONGEST_BURST)
        self.priority = draw.choice((0, 0, 0, 0, 5, 100))

    def sit_down(self, at, alone, draw):
        """A final, or a burst of drafts and crops that do not wait for each other."""
        view = self.own_view if draw.random() < 0.8 else draw.choice(self.views)
        wants_a_final = draw.random() < self.share_of_finals
        looks = [look for look in view if (look.kind == "final") == wants_a_final]
        for _ in range(1 if wants_a_final else draw.randint(1, self.longest_burst)):
            look = draw.choice(looks)
            patience = draw.random() * alone[look]
            cancels = draw.random() < CHANCE_OF_CANCELLING[look.kind]
            work = patience if cancels else alone[look]
            yield Request(at, self.name, look, self.priority, patience if cancels else None, work)
            at += draw.expovariate(1 / alone[look])


def draw_day(seed, views, alone, load, seconds):
    """Requests, in order, whose times alone add up to `load` times `seconds`. `views` are lists of
    looks, the most popular first."""
    draw = random.Random(seed)
    artists = [Artist(f"artist{number:02}", views, draw) for number in range(ARTISTS)]
    zeal = [weight**0.7 for weight in zipf(ARTISTS)]
    requests, work = [], 0
    while work < load * seconds:
        artist = draw.choices(artists, zeal)[0]
        for request in artist.sit_down(draw.random() * seconds, alone, draw):
            requests.append(dataclasses.replace(request, at=request.at % seconds))
            work += request.work
    return sorted(requests, key=lambda request: request.at)


def peak_of(requests):
    """When the most work would be waiting, on a farm that did one job at a time."""
    free_at, backlogs = 0, []
    for request in requests:
        free_at = max(free_at, request.at) + request.work
        backlogs.append((free_at - request.at, request.at))
    return max(backlogs)[1]
