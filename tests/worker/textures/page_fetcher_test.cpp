#include "worker/textures/page_fetcher.h"

#include <gmock/gmock.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

// Worker 0 has the textures, and worker 1 has hits that need their first pages.
class PageFetcherTest : public ::testing::Test {
 protected:
  PageFetcherTest() {
    worker_.trace(row_of_tiles(1, 1), {0});
    server_.serve_pages = [this](const pb::ReadPages& request) {
      pb::Response response;
      for (ByteReader names(bytes_of(request.names())); !names.empty(); ++pages_asked_for_) {
        const auto name = names.get<PageName>();
        Bytes page = server_.blobs.read_range(name.texture, name.offset, name.bytes);
        if (pages_asked_for_ < pages_to_damage_) page.front() ^= 1;
        response.mutable_data()->append(text_of(page));
      }
      return response;
    };
  }

  ParkedHit hit_of_attempt(uint32_t attempt) const { return worker_.parked_hit(attempt); }

  World world_;
  WorkerParts server_{world_, 0};
  WorkerParts worker_{world_, 1};
  size_t pages_asked_for_ = 0;
  size_t pages_to_damage_ = 0;
  std::vector<uint32_t> lost_attempts_;
  PageFetcher fetcher_{
      worker_.context,
      worker_.stats,
      worker_.loader,
      worker_.memory.pages(),
      {[] {}, [this](const Ticket& ticket) { lost_attempts_.push_back(ticket.attempt); }, {}}};
};

TEST_F(PageFetcherTest, AsksForAPageOnceHoweverManyHitsWantIt) {
  fetcher_.park({hit_of_attempt(1), hit_of_attempt(2)});
  fetcher_.park({hit_of_attempt(3)});
  EXPECT_EQ(fetcher_.take_ready(10), nullptr);
  world_.run_for(100ms);
  fetcher_.park({hit_of_attempt(4)});
  EXPECT_EQ(fetcher_.take_ready(10)->hits.ray_count(), 4);
  EXPECT_EQ(pages_asked_for_, 1);
  EXPECT_EQ(fetcher_.waiting_memory(), 0);
}

TEST_F(PageFetcherTest, TurnsToTheServerIfTheSupplierFails) {
  // A worker that supplies a region reads all of its textures from its own disk.
  pb::ServerChanges changes;
  changes.set_scene(worker_.scene.index->id().hex());
  changes.set_is_traced(true);
  changes.set_regions(static_cast<uint32_t>(worker_.scene.index->regions().size()));
  ServerTableLog suppliers;
  suppliers.update(ServerTable(changes.regions(), 1), 1);
  suppliers.add_changes(0, *changes.mutable_suppliers());
  worker_.scenes.apply(changes);
  worker_.loader.review();
  int refusals = 0;
  worker_.serve_pages = [&](const pb::ReadPages&) {
    ++refusals;
    return error_response("its disk has failed");
  };
  fetcher_.park({hit_of_attempt(1)});
  world_.run_for(1s);
  EXPECT_EQ(refusals, 1);
  EXPECT_EQ(pages_asked_for_, 1);
  EXPECT_NE(fetcher_.take_ready(10), nullptr);
}

TEST_F(PageFetcherTest, AsksAgainForAPageThatFailsItsChecksum) {
  pages_to_damage_ = 2;
  fetcher_.park({hit_of_attempt(1)});
  world_.run_for(1s);
  EXPECT_NE(fetcher_.take_ready(10), nullptr);
  EXPECT_EQ(pages_asked_for_, 3);
}

TEST_F(PageFetcherTest, TellsEachHomeOnceWhenAPageGoesOnFailing) {
  pages_to_damage_ = 1'000'000;
  fetcher_.park({hit_of_attempt(1), hit_of_attempt(2), hit_of_attempt(1)});
  world_.run_for(1min);
  EXPECT_THAT(lost_attempts_, ::testing::ElementsAre(1, 2));
  EXPECT_EQ(fetcher_.take_ready(10), nullptr);
  EXPECT_EQ(fetcher_.waiting_hits(), 0);
}

TEST_F(PageFetcherTest, WaitsForASlowServerWhateverLossesAreReportedAndSaysSo) {
  server_.time_for_pages = 5min;
  fetcher_.park({hit_of_attempt(1)});
  const auto trouble = [&] {
    pb::JobReport report;
    fetcher_.describe(WorkerParts::kJobNumber, report);
    return report.trouble();
  };
  EXPECT_EQ(trouble(), "");
  for (int second = 0; second < 290; ++second) {
    worker_.endpoint.doubt_calls_in_batches(1s);
    if (second % 10 == 0) worker_.endpoint.hang_up(WorkerParts::address_of(2));
    world_.run_for(1s);
  }
  EXPECT_EQ(trouble(), "its rays wait for texture pages from worker-0");
  world_.run_for(20s);
  EXPECT_THAT(lost_attempts_, ::testing::IsEmpty());
  EXPECT_NE(fetcher_.take_ready(10), nullptr);
  EXPECT_LT(pages_asked_for_, 30);
  EXPECT_EQ(trouble(), "");
}

TEST_F(PageFetcherTest, LeavesASilentServerWheneverItsRegionsMove) {
  server_.time_for_pages = 1h;
  fetcher_.park({hit_of_attempt(1)});
  for (const WorkerNumber server : {2, 0, 2, 0, 2}) {
    worker_.serve_all_from(server);
    world_.run_for(1min);
  }
  server_.time_for_pages = {};
  worker_.serve_all_from(0);
  world_.run_for(20s);
  EXPECT_NE(fetcher_.take_ready(10), nullptr);
}

TEST_F(PageFetcherTest, LetsGoOfTheHitsThatWaitForASilentServerWhenTheirJobEnds) {
  worker_.serve_all_from(2);
  fetcher_.park({hit_of_attempt(1)});
  world_.run_for(1min);
  worker_.loader.forget_job(WorkerParts::kJob);
  world_.run_for(20s);
  EXPECT_EQ(fetcher_.waiting_memory(), 0);
}

TEST_F(PageFetcherTest, GoesBackToTheServerIfItsProxyIsSilent) {
  for (const WorkerNumber worker : {0, 1})
    worker_.context.cluster.live_workers.at(worker).is_no_relay = true;
  server_.serve_pages = [serve = server_.serve_pages](const pb::ReadPages& request) {
    if (request.mode() == pb::ReadPages::MUST_SERVE) return serve(request);
    pb::Response response;
    response.add_pages_left_out(0);
    return response;
  };
  fetcher_.park({hit_of_attempt(1)});
  world_.run_for(1s);
  EXPECT_EQ(fetcher_.take_ready(10), nullptr);
  world_.run_for(2s);
  EXPECT_NE(fetcher_.take_ready(10), nullptr);
}

}  // namespace
}  // namespace ferry::testing
