"""Several scenes on one farm: traced together, in turns, listed and removed."""

from farm import FarmTest

DRAFT = ("--resolution", "96x54", "--spp", 2)
ENDLESS = ("--resolution", "1920x1080", "--spp", 4096)


class Together(FarmTest):
    processors = 4

    def test_a_draft_of_one_scene_does_not_wait_for_a_final_of_another(self):
        self.start_farm(3)
        first, second = (self.make_harbor(f"harbor{seed}", "20MB", "--seed", seed) for seed in (1, 2))
        final = self.detach(first, *ENDLESS)
        self.await_status(final, lambda status: status["state"] == "running", "the final to start")
        self.assert_farm_renders((second, *DRAFT), self.reference(second, *DRAFT))
        self.assertEqual(self.status(final)["state"], "running")
