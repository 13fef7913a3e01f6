"""The store's contract, of tests/store/objects/object_store_test.cpp, against a real S3 server."""

import os

from harness import FERRY, FerryTest
from s3_server import S3Server

STORE_TEST = FERRY.parent / "store_test"


class RealServer(FerryTest):
    def test_a_bucket_keeps_the_contract_that_a_folder_does(self):
        server = S3Server.for_test(self)
        environment = os.environ | server.environment | {"FERRY_TEST_STORE": server.location("a/b")}
        contract = ["--gtest_filter=AnyObjectStore.*", "--gtest_fail_fast"]
        result = self.ferry(*contract, program=STORE_TEST, env=environment, expect=None)
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertEqual(server.request("GET", "a/b/APutReplacesTheWhole/key"), (200, b"new"))

        wrong = environment | {"AWS_SECRET_ACCESS_KEY": "not-the-secret"}
        said = self.ferry(*contract, program=STORE_TEST, env=wrong, expect=1).stdout
        self.assertIn("403 SignatureDoesNotMatch", said)
        self.assertNotIn(server.key_id, said)
