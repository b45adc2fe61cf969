import unittest

from schedule import Job, next_job, parse

BUILD = Job("builds/workspace", cores=1, seconds=100)
OTHER_BUILD = Job("builds/browser", cores=1, seconds=10)
SEEDS = Job("checks/seeds", cores=1, seconds=500, needs=frozenset([BUILD.path]))
LONG = Job("checks/long", cores=6, seconds=300, has_real_clock=True)
SHORT = Job("checks/short", cores=3, seconds=30, has_real_clock=True)


class Order(unittest.TestCase):
    def test_builds_start_first_and_then_the_longest(self) -> None:
        self.assertEqual(next_job([SEEDS, OTHER_BUILD, BUILD], [], 8), BUILD)
        self.assertEqual(next_job([SHORT, LONG], [], 8), LONG)

    def test_a_simulation_waits_only_for_its_own_builds(self) -> None:
        self.assertIsNone(next_job([SEEDS], [BUILD], 8))
        self.assertEqual(next_job([SEEDS], [OTHER_BUILD], 8), SEEDS)

    def test_a_real_clock_waits_for_every_build(self) -> None:
        self.assertIsNone(next_job([LONG], [OTHER_BUILD], 8))

    def test_no_core_is_promised_twice(self) -> None:
        self.assertIsNone(next_job([SHORT], [LONG], 8))
        self.assertEqual(next_job([SHORT], [LONG], 9), SHORT)

    def test_a_check_that_is_wider_than_the_machine_runs_alone(self) -> None:
        self.assertIsNone(next_job([LONG], [SEEDS], 2))
        self.assertEqual(next_job([LONG], [], 2), LONG)
        self.assertIsNone(next_job([SEEDS], [LONG], 2))


class Description(unittest.TestCase):
    def test_a_line_is_read(self) -> None:
        self.assertEqual(parse(LONG.path, "#!\n# ci: clock=real cores=6 seconds=300\n"), LONG)
        self.assertEqual(parse(SEEDS.path, "# ci: cores=1 seconds=500 needs=workspace"), SEEDS)

    def test_a_missing_or_misspelt_line_names_its_script(self) -> None:
        whole = "# ci: cores=1 seconds=1"
        for script in ["", "# ci: cores=1", f"{whole} clock=rael", f"{whole} need=workspace"]:
            with self.assertRaisesRegex(ValueError, r"\.ci/checks/new needs one line"):
                parse("checks/new", script)
