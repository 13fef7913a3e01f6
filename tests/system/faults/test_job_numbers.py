"""A job's number never means another job, whatever the farm has forgotten."""

import shutil

from farm import FarmTest

DRAFT = ("--resolution", "32x18", "--spp", 1)


class JobNumbers(FarmTest):
    def test_a_backup_that_is_restored_twice_gives_no_forgotten_number_to_another_job(self):
        self.start_farm(2)
        farm, backup = self.farm, self.folder / "backup"
        self.ferry("push", self.make_harbor(size="10MB"), "--name", "harbor")
        kept = self.detach("harbor", *DRAFT)
        farm.down()
        shutil.copytree(farm.folder, backup)
        forgotten = []
        for _ in range(3):
            farm.up()
            job = self.detach("harbor", *DRAFT)
            self.assertEqual(self.job_numbers(), [kept, job])
            for number in forgotten:
                self.assert_fails(["wait", number, "-o", "wrong.exr"], f"no job {number}")
            forgotten.append(job)
            farm.down()
            shutil.rmtree(farm.folder)
            shutil.copytree(backup, farm.folder)

    def test_jobs_of_many_leaders_are_listed_and_superseded_in_the_order_of_their_submits(self):
        self.start_farm(2)
        self.ferry("push", self.make_harbor(size="10MB"), "--name", "harbor")
        jobs = []
        for _ in range(4):
            jobs.append(self.detach("harbor", *DRAFT, "--supersede"))
            self.farm.kill(leader := self.farm.leader()[0])
            self.farm.restart(leader)
        self.assertEqual(self.job_numbers(), jobs)
        self.assertEqual([job["next_try"] for job in self.status()["jobs"]], [*jobs[1:], 0])
