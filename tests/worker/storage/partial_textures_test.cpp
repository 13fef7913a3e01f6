#include "worker/storage/partial_textures.h"

#include <gtest/gtest.h>

#include "store/byte_stream.h"
#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

TEST(PartialTextures, DoubtsTheStoreForADamagedPageThatIsWantedAfterASoundOne) {
  const std::vector<PageName> pages = {{{1, 2}, 0, 8}, {{1, 2}, 8, 8}};
  Bytes block(4);
  put(block, page_checksum(Bytes(8), 0, 0));
  block.resize(16);
  ASSERT_TRUE(is_intact_page(ByteView(block).first(8), 0, 0));

  int doubts = 0;
  Endpoint::Handlers handlers;
  handlers.on_request = [](const pb::Request&, const Endpoint::Respond& respond) {
    pb::Response located;
    located.add_sources()->add_addresses("store/texture");
    respond(located);
  };
  handlers.call_store = [&](const Address&, const pb::Request& request,
                            const Endpoint::Respond& respond) {
    pb::Response response;
    response.set_data(block.data(), block.size());
    if (request.has_doubt_stored()) ++doubts;
    respond(response);
  };
  World world;
  WorkerParts parts(world, 1);
  simulator::SimulatedTransport transport(world.timeline, world.network, parts.process, "alone");
  Endpoint endpoint(parts.process, transport, handlers);
  WorkerContext context{parts.options, parts.process, endpoint, parts.blobs, parts.context.budget};
  context.cluster.leader = "alone";
  WorkerStorage storage(
      context, [](const std::string&) { return nullptr; }, [](const std::string&) {});
  const StoreLink store(parts.process, nullptr);
  PartialTextures textures(context, parts.disk, storage.fetcher(), store);

  std::string error;
  textures.fetch(pages, [&](const std::string& why) { error = why; });
  world.run_for(1s);
  EXPECT_EQ(doubts, 1);
  EXPECT_NE(error, "");
}

}  // namespace
}  // namespace ferry::testing
