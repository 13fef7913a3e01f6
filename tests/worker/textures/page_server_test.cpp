#include "worker/textures/page_server.h"

#include <gtest/gtest.h>

#include <numeric>

#include "worker/textures/page_proxies.h"
#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

struct PagingWorker : WorkerParts {
  PagingWorker(World& its_world, WorkerNumber number, uint64_t cap = kGigabyte)
      : WorkerParts(its_world, number, cap) {
    page_server = &server;
  }

  PageFetcher fetcher{context, stats, loader, memory.pages(), {[] {}, [](const Ticket&) {}, {}}};
  PageServer server{context, memory.pages(), fetcher};
};

pb::ReadPages request_for(std::span<const PageName> pages, WorkerNumber asker) {
  pb::ReadPages request;
  request.set_names(std::string(text_of(bytes_of(pages))));
  request.set_asker(asker);
  return request;
}

// Asks for one cached page again and again. Returns how many calls were answered with it.
int count_served(PagingWorker& holder, int calls, Duration apart) {
  const std::vector<PageName> pages(kMaxPagesInACall, {{1, 2}, 0, kMaxPageBytes});
  holder.memory.pages().insert(pages[0].texture, 0, Bytes(kMaxPageBytes));
  int served = 0;
  for (int call = 0; call < calls; ++call) {
    holder.server.serve(request_for(pages, 1),
                        [&](const pb::Response& reply) { served += reply.data().empty() ? 0 : 1; });
    holder.world.run_for(apart);
  }
  return served;
}

void set_size_of_farm(PagingWorker& worker, WorkerNumber size) {
  std::map<WorkerNumber, ClusterView::Peer> peers;
  for (WorkerNumber peer = 0; peer < size; ++peer)
    peers[peer] = {.address = WorkerParts::address_of(peer)};
  worker.context.cluster.set_live_workers(peers);
}

TEST(PageServer, NeverDeclinesAmongThreeWorkers) {
  World world;
  PagingWorker holder(world, 0, 72 * kMegabyte);
  set_size_of_farm(holder, 3);
  EXPECT_EQ(count_served(holder, 400, 1ms), 400);
}

TEST(PageServer, DeclinesOnlyPastItsAllowance) {
  World world;
  PagingWorker holder(world, 0, 72 * kMegabyte);  // Its allowance is about a megabyte.
  set_size_of_farm(holder, 4);
  EXPECT_EQ(count_served(holder, 400, 1s), 400);
  EXPECT_LT(count_served(holder, 400, 1ms), 20);
}

// Twenty-five workers in five rows. Worker 0 has the textures, and is too busy.
class PageProxies : public ::testing::Test {
 protected:
  static constexpr WorkerNumber kWorkers = 25;

  PageProxies() {
    std::map<WorkerNumber, ClusterView::Peer> peers;
    for (WorkerNumber peer = 0; peer < kWorkers; ++peer)
      peers[peer] = {.address = WorkerParts::address_of(peer), .is_no_relay = peer == 0};
    for (WorkerNumber number = 0; number < kWorkers; ++number) {
      PagingWorker& worker = workers_.emplace_back(world_, number);
      worker.options.grid_columns = 5;
      worker.context.cluster.set_live_workers(peers);
      worker.trace(row_of_tiles(1, 1), {});
    }
    workers_[0].page_server = nullptr;
    workers_[0].serve_pages = [this](const pb::ReadPages& request) {
      pb::Response response;
      if (request.mode() == pb::ReadPages::MAY_DECLINE) {
        response.add_pages_left_out(0);
      } else if (++demands_ > demands_to_fail_) {
        const auto name = ByteReader(bytes_of(request.names())).get<PageName>();
        response.mutable_data()->append(
            text_of(workers_[0].blobs.read_range(name.texture, name.offset, name.bytes)));
      }
      return response;
    };
  }

  // Returns how many of the others get the page that they all want.
  int count_supplied() {
    for (WorkerNumber number = 1; number < kWorkers; ++number)
      workers_[number].fetcher.park({workers_[number].parked_hit(1)});
    world_.run_for(1s);
    return static_cast<int>(std::ranges::count_if(
        workers_, [](PagingWorker& worker) { return worker.fetcher.take_ready(1) != nullptr; }));
  }

  World world_;
  std::deque<PagingWorker> workers_;
  int demands_ = 0;
  int demands_to_fail_ = 0;
};

TEST_F(PageProxies, ABusyServerSendsAPageOnceHoweverManyWorkersWantIt) {
  EXPECT_EQ(count_supplied(), kWorkers - 1);
  EXPECT_EQ(demands_, 1);
}

TEST_F(PageProxies, AllGetAPageThatItsOwnerFailedToGet) {
  demands_to_fail_ = 3;
  EXPECT_EQ(count_supplied(), kWorkers - 1);
}

// Each of 400 workers wants every page, and so gets it once from its proxy. Returns the most pages
// that any of them sends.
uint32_t most_sent_by_a_peer(uint32_t pages) {
  constexpr WorkerNumber kWorkers = 400;
  ClusterView cluster;
  for (WorkerNumber peer = 0; peer < kWorkers; ++peer) cluster.live_workers[peer] = {};
  std::vector<uint32_t> sent(kWorkers);
  for (cluster.number = 0; cluster.number < kWorkers; ++cluster.number) {
    for (uint32_t offset = 0; offset < pages; ++offset) {
      const WorkerNumber proxy = proxy_for({{1, 2}, offset, kMaxPageBytes}, cluster, 20);
      if (proxy != kNoWorker) ++sent[proxy];
    }
  }
  EXPECT_EQ(std::accumulate(sent.begin(), sent.end(), 0U), (kWorkers - 1) * pages);
  return std::ranges::max(sent);
}

// A proxy sends a page to its whole row, so a few pages are spread less evenly than many.
TEST(PageServer, AHotHolderSpreadsItsLoadOverManyPeers) {
  EXPECT_LE(most_sent_by_a_peer(32), 4 * 32);
  EXPECT_LE(most_sent_by_a_peer(256), 2 * 256);
}

TEST(PageServer, AProxyWaitsForOnlyAsManyPagesAsItHasRoomFor) {
  World world;
  PagingWorker proxy(world, 1, 72 * kMegabyte);
  constexpr uint32_t kCalls = 10'000;
  uint32_t left_out = 0;
  for (uint32_t offset = 0; offset < kCalls; ++offset) {
    pb::ReadPages request = request_for(std::array{PageName{{1, 2}, offset, kMaxPageBytes}}, 0);
    request.set_mode(pb::ReadPages::AS_PROXY);
    request.add_servers(2);
    proxy.server.serve(request,
                       [&](const pb::Response& reply) { left_out += reply.pages_left_out_size(); });
  }
  EXPECT_GT(left_out, kCalls - 2000);
  EXPECT_LT(left_out, kCalls - 500);
}

TEST(PageServer, ACallThatIsRepeatedWhileItWaitsIsAnsweredOnceAndCrowdsNobodyOut) {
  World world;
  PagingWorker holder(world, 0);
  const std::vector<PageName> pages{{{1, 2}, 0, kMaxPageBytes}};
  std::map<WorkerNumber, int> answers;
  const auto ask = [&](WorkerNumber asker) {
    holder.server.serve(request_for(pages, asker),
                        [&answers, asker](const pb::Response&) { ++answers[asker]; });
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
