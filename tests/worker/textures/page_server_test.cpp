#include "worker/textures/page_server.h"

#include <gtest/gtest.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

constexpr WorkerNumber kWorkers = 400;
constexpr uint32_t kPages = 32;

// Every other worker asks the holder for the same pages. Returns how many pages each worker is then
// to send.
std::map<WorkerNumber, uint32_t> ask_for_all(Duration apart) {
  World world;
  WorkerParts holder(world, 0);
  // So small a worker has an allowance of about a megabyte.
  WorkerContext context{
      holder.options, holder.process, holder.endpoint, holder.blobs, {72 * kMegabyte, 1}};
  std::map<WorkerNumber, ClusterView::Peer> peers;
  for (WorkerNumber peer = 0; peer < kWorkers; ++peer)
    peers[peer] = {WorkerParts::address_of(peer)};
  context.cluster.set_live_workers(peers);

  PageCache cache(kMegabyte);
  std::vector<PageName> pages;
  for (uint32_t offset = 0; offset < kPages; ++offset) {
    pages.push_back({{1, 2}, offset, kMaxPageBytes});
    cache.insert(pages.back().texture, offset, Bytes(kMaxPageBytes));
  }
  PageServer server(context, cache);
  std::map<WorkerNumber, uint32_t> sent;
  for (WorkerNumber asker = 1; asker < kWorkers; ++asker) {
    pb::ReadPages request;
    request.set_names(std::string(text_of(bytes_of(pages))));
    request.set_asker(asker);
    request.set_mode(pb::ReadPages::MAY_REFER);
    server.serve(request, [&](const pb::Response& response) {
      sent[0] += response.data().size() / kMaxPageBytes;
      for (const pb::PageReferral& referral : response.referrals()) ++sent[referral.worker()];
    });
    world.run_for(apart);
  }
  return sent;
}

TEST(PageServer, AHolderWithinItsAllowanceServesEveryone) {
  EXPECT_EQ(ask_for_all(1s)[0], (kWorkers - 1) * kPages);
}

TEST(PageServer, AHotHolderSpreadsMostOfItsLoadOverManyPeers) {
  std::map<WorkerNumber, uint32_t> sent = ask_for_all(1ms);
  EXPECT_LT(sent.extract(0).mapped(), kWorkers * kPages / 20);
  for (const auto& [peer, pages] : sent) EXPECT_LE(pages, 2 * kPages) << peer;
}

TEST(PageServer, ACallThatIsRepeatedWhileItWaitsIsAnsweredOnceAndCrowdsNobodyOut) {
  World world;
  WorkerParts holder(world, 0);
  PageCache cache(kMegabyte);
  PageServer server(holder.context, cache);
  const std::vector<PageName> pages{{{1, 2}, 0, kMaxPageBytes}};
  std::map<WorkerNumber, int> answers;
  const auto ask = [&](WorkerNumber asker) {
    pb::ReadPages request;
    request.set_names(std::string(text_of(bytes_of(pages))));
    request.set_asker(asker);
    server.serve(request, [&answers, asker](const pb::Response&) { ++answers[asker]; });
  };
  for (int copy = 0; copy < 10'000; ++copy) ask(1);
  ask(2);
  EXPECT_TRUE(answers.empty());
  world.run_for(1s);
  EXPECT_EQ(answers, (std::map<WorkerNumber, int>{{1, 1}, {2, 1}}));
  ask(1);
  world.run_for(1s);
  EXPECT_EQ(answers[1], 2) << "the first answer may have been lost";
}

}  // namespace
}  // namespace ferry::testing
