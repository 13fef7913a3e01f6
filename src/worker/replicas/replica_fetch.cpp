#include "worker/replicas/replica_fetch.h"

namespace ferry {
namespace {

constexpr size_t kBlobsAtOnce = 4;

struct Fetch : std::enable_shared_from_this<Fetch> {
  Fetch(const WorkerContext& worker, BlobFetcher& blob_fetcher)
      : context(worker), fetcher(blob_fetcher) {}

  void download_more() {
    for (; !wanted.empty() && downloading < kBlobsAtOnce; wanted.pop_back()) {
      ++downloading;
      const auto receive = [self = shared_from_this(), id = blob_id(wanted.back())](
                               const Result<BlobFetcher::Blob>& blob) { self->receive(id, blob); };
      fetcher.load(wanted.back(), receive, holders);
    }
    if (downloading > 0) return;
    if (has_failed) return done({nullptr, downloaded_bytes});
    assemble();
  }

  void receive(const BlobId& id, const Result<BlobFetcher::Blob>& blob) {
    --downloading;
    if (blob.value) {
      downloaded_bytes += (*blob.value)->size();
      downloaded.emplace(id, *blob.value);
    } else {
      has_failed = true;
      wanted.clear();
    }
    download_more();
  }

  // A download that is too large to be cached is freed as soon as the replica has its own copy.
  Bytes take(const BlobId& id) {
    const auto found = downloaded.find(id);
    if (found == downloaded.end()) return context.blobs.read(id);
    const BlobFetcher::Blob blob = found->second;
    if (blob->size() > context.budget.shot_cache) downloaded.erase(found);
    return *blob;
  }

  void assemble() {
    context.runtime.offload(
        Runtime::Pool::kDisk,
        [self = shared_from_this()] {
          return self->scene->regions.load(self->region,
                                           [&](const BlobId& id) { return self->take(id); });
        },
        [self = shared_from_this()](const Result<std::shared_ptr<const ResidentRegion>>& result) {
          if (result.value && (*result.value)->geometry().blob().empty()) {
            // It cannot give peers the stored bytes, so these stay for a while.
            for (const auto& entry : self->downloaded) self->fetcher.cache(entry.second);
          }
          self->done({result.value.value_or(nullptr), self->downloaded_bytes});
        });
  }

  const WorkerContext& context;
  BlobFetcher& fetcher;
  std::shared_ptr<LoadedScene> scene;
  uint32_t region = 0;
  BlobFetcher::Sources holders;
  std::function<void(FetchedReplica)> done;

  std::vector<std::shared_ptr<const Companion>> at_hand;  // Kept in memory, for `load` to find.
  std::vector<pb::BlobRef> wanted;
  size_t downloading = 0;
  bool has_failed = false;
  std::multimap<BlobId, BlobFetcher::Blob> downloaded;
  uint64_t downloaded_bytes = 0;
};

}  // namespace

void fetch_replica(const WorkerContext& context, BlobFetcher& fetcher,
                   const std::shared_ptr<LoadedScene>& scene, const ReplicaCache& replica_cache,
                   uint32_t region, BlobFetcher::Sources holders,
                   std::function<void(FetchedReplica)> done) {
  const auto fetch = std::make_shared<Fetch>(context, fetcher);
  fetch->scene = scene;
  fetch->region = region;
  fetch->holders = std::move(holders);
  fetch->done = std::move(done);
  const auto want = [&](const BlobId& id, uint64_t bytes) {
    if (!context.blobs.has(id)) fetch->wanted.push_back(blob_ref(id, bytes));
  };
  const SceneIndex& index = *scene->index;
  for (const uint32_t asset : index.companions(region)) {
    if (auto companion = replica_cache.companion(asset)) {
      fetch->at_hand.push_back(std::move(companion));
    } else {
      want(index.assets()[asset].asset.blob, index.assets()[asset].asset.bytes);
    }
  }
  want(index.regions()[region].blob, index.regions()[region].bytes);
  fetch->download_more();
}

}  // namespace ferry
