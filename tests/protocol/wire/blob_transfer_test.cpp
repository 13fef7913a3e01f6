#include "protocol/wire/blob_transfer.h"

#include <gmock/gmock.h>

#include <deque>

#include "store/byte_stream.h"
#include "support/noise.h"
#include "support/real_loop.h"
#include "test_node.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;

class BlobTransferTest : public ::testing::Test {
 protected:
  // It fails any read beyond what it has.
  Address source_of(const Bytes& content) {
    sources.emplace_back(runtime).serve = [content](const pb::Request& request,
                                                    const Endpoint::Respond& respond) {
      const uint64_t offset = request.read_blob().offset();
      if (offset > content.size()) throw Failure("the disk is failing");
      respond(data_response(
          ByteView(content).subspan(offset, min(kBlobChunkBytes, content.size() - offset))));
    };
    return sources.back().address();
  }
  Result<Bytes> download(const Bytes& wanted, const std::vector<Address>& from) {
    std::vector<Result<Bytes>> results;
    download_blob(client.endpoint, blob_ref(BlobId::of(wanted), wanted.size()), from,
                  [&](Result<Bytes> result) { results.push_back(std::move(result)); });
    EXPECT_TRUE(run_until(runtime, [&] { return !results.empty(); }));
    return results.at(0);
  }
  std::string upload(const TestNode& to) {
    std::vector<std::string> errors;
    upload_blob(client.endpoint, to.address(), blob_ref(BlobId::of(blob), blob.size()),
                std::make_shared<Bytes>(blob),
                [&](const std::string& error) { errors.push_back(error); });
    EXPECT_TRUE(run_until(runtime, [&] { return !errors.empty(); }));
    return errors.at(0);
  }

  AsioRuntime runtime{"test", 1};
  TestNode client{runtime};
  std::deque<TestNode> sources;
  const Bytes blob = noise(2 * kBlobChunkBytes + 7);
};

TEST_F(BlobTransferTest, DownloadsBlobsOfEverySize) {
  for (const size_t size : {uint64_t{0}, uint64_t{1}, kBlobChunkBytes, kBlobChunkBytes + 1}) {
    EXPECT_TRUE(download(noise(size), {source_of(noise(size))}).value == noise(size)) << size;
  }
}

TEST_F(BlobTransferTest, PassesOverSourcesThatAreGoneOrShortOrWrong) {
  Bytes wrong = blob;
  wrong[5] ^= 1;
  std::vector<Address> from{"nowhere", source_of(noise(kBlobChunkBytes)), source_of(wrong)};
  const Result<Bytes> failed = download(blob, from);
  EXPECT_FALSE(failed.value);
  EXPECT_THAT(failed.error, HasSubstr("damaged"));
  EXPECT_THAT(download(blob, {}).error, HasSubstr(BlobId::of(blob).hex()));

  from.push_back(source_of(blob));
  EXPECT_TRUE(download(blob, from).value == blob);
}

TEST_F(BlobTransferTest, AWindowOfChunksReachesASlowSinkInOrderAndOneAtATime) {
  constexpr uint32_t kWindow = 3;
  const Bytes large = noise(7 * kBlobChunkBytes + 7);
  // It answers each three requests in reverse, and fails from the fifth chunk on.
  std::vector<std::pair<uint64_t, Endpoint::Respond>> held;
  TestNode& failing = sources.emplace_back(runtime);
  failing.serve = [&](const pb::Request& request, const Endpoint::Respond& respond) {
    held.emplace_back(request.read_blob().offset(), respond);
    if (held.size() < kWindow) return;
    for (; !held.empty(); held.pop_back()) {
      const auto& [offset, answer] = held.back();
      answer(offset >= 4 * kBlobChunkBytes
                 ? error_response("the disk is failing")
                 : data_response(ByteView(large).subspan(offset, kBlobChunkBytes)));
    }
  };

  Bytes received;
  bool is_busy = false;
  std::vector<uint64_t> chunks;
  const auto sink = [&](uint64_t offset, const std::string& chunk, const TransferDone& resume) {
    EXPECT_FALSE(std::exchange(is_busy, true));
    chunks.push_back(offset / kBlobChunkBytes);
    received.resize(offset);
    append(received, bytes_of(chunk));
    runtime.after(5ms, [&, resume] {
      is_busy = false;
      resume("");
    });
  };
  std::vector<std::string> errors;
  stream_blob(
      client.endpoint, blob_ref(BlobId::of(large), large.size()),
      {{failing.address(), source_of(large)}}, sink,
      [&](const std::string& error) { errors.push_back(error); }, kWindow);
  ASSERT_TRUE(run_until(runtime, [&] { return !errors.empty(); }));
  EXPECT_THAT(errors, ::testing::ElementsAre(""));
  EXPECT_THAT(chunks, ::testing::ElementsAre(0, 1, 2, 3, 0, 1, 2, 3, 4, 5, 6, 7));
  EXPECT_TRUE(received == large);
}

TEST_F(BlobTransferTest, UploadsInOrderAndStopsAtTheFirstError) {
  TestNode worker(runtime);
  Bytes stored;
  size_t room = blob.size();
  worker.serve = [&](const pb::Request& request, const Endpoint::Respond& respond) {
    const pb::BlobChunk& chunk = request.write_blob();
    EXPECT_EQ(blob_id(chunk.blob()), BlobId::of(blob));
    EXPECT_EQ(chunk.offset(), stored.size());
    append(stored, bytes_of(chunk.data()));
    respond(error_response(stored.size() > room ? "the disk is full" : ""));
  };
  EXPECT_EQ(upload(worker), "");
  EXPECT_TRUE(stored == blob);

  stored.clear();
  room = 0;
  EXPECT_EQ(upload(worker), "the disk is full");
  EXPECT_EQ(stored.size(), kBlobChunkBytes);
}

}  // namespace
}  // namespace ferry::testing
