#include "worker/storage/blob_service.h"

#include <gtest/gtest.h>

#include "net/tcp_transport.h"
#include "protocol/wire/blob_transfer.h"
#include "store/local_disk.h"
#include "support/noise.h"
#include "support/real_loop.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

TEST(BlobService, TurnsAwayACrowdForOneBlobButNobodyElse) {
  const TemporaryFolder folder;
  LocalDisk disk(folder.path());
  BlobStore blobs(disk);
  AsioRuntime runtime("test", 1);
  TcpTransport transport(runtime, {"127.0.0.1", 0}, "127.0.0.1");
  Endpoint endpoint(runtime, transport, {});
  const WorkerOptions options{.memory = 96 * kMegabyte};
  WorkerContext context{options, runtime, endpoint, blobs, {options.memory, 1}};
  BlobService service(context);

  std::vector<std::optional<std::string>> errors;
  const auto read = [&](const pb::BlobRef& blob, uint64_t offset) {
    pb::Request request;
    *request.mutable_read_blob()->mutable_blob() = blob;
    request.mutable_read_blob()->set_offset(offset);
    const size_t call = errors.size();
    errors.emplace_back();
    service.serve(request, [&, call](const pb::Response& reply) { errors[call] = reply.error(); });
    return call;
  };
  const auto stored = [&](size_t bytes) { return blob_ref(blobs.put(noise(bytes)), bytes); };
  const pb::BlobRef wanted_by_all = stored(3 * kMegabyte);
  const pb::BlobRef another = stored(2 * kMegabyte);

  for (int i = 0; i < 30; ++i) read(wanted_by_all, 0);
  const size_t half_way = read(wanted_by_all, kBlobChunkBytes);
  const size_t for_another = read(another, 0);
  ASSERT_TRUE(run_until(
      runtime, [&] { return std::count(errors.begin(), errors.end(), std::nullopt) == 0; }));
  runtime.join_pools();

  for (size_t call = 0; call < 5; ++call) EXPECT_EQ(errors[call], "");
  for (size_t call = 15; call < 30; ++call) EXPECT_EQ(errors[call], kCrowdedSource);
  EXPECT_EQ(errors[half_way], "");
  EXPECT_EQ(errors[for_another], "");
}

}  // namespace
}  // namespace ferry::testing
