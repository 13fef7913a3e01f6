#include "worker/replicas/replica_fetch.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr Duration kReferralTimeout = 5s;

struct Fetch : std::enable_shared_from_this<Fetch> {
  explicit Fetch(WorkerContext& worker) : context(worker) {}

  void ask_for_referral(const Address& server) {
    pb::Request request;
    request.mutable_find_replica()->set_scene(scene->index->id().hex());
    request.mutable_find_replica()->set_region(region);
    request.mutable_find_replica()->set_asker(context.cluster.number);
    context.endpoint.call(server, std::move(request), kReferralTimeout,
                          [self = shared_from_this(), server](const pb::Response& response) {
                            if (!response.error().empty()) return self->done({});
                            for (const pb::BlobSources& referral : response.sources()) {
                              self->sources.assign(referral.addresses().begin(),
                                                   referral.addresses().end());
                            }
                            self->sources.push_back(server);
                            self->download_next();
                          });
  }

  void download_next() {
    if (wanted.empty()) return assemble();
    download_blob(context.endpoint, wanted.back(), sources,
                  [self = shared_from_this()](Result<Bytes> blob) {
                    if (!blob.value) return self->done({nullptr, self->downloaded_bytes});
                    self->downloaded_bytes += blob.value->size();
                    self->downloaded[blob_id(self->wanted.back())] = std::move(*blob.value);
                    self->wanted.pop_back();
                    self->download_next();
                  });
  }

  void assemble() {
    context.runtime.offload(
        Runtime::Pool::kDisk,
        [self = shared_from_this()] {
          return self->scene->regions.load(self->region, [&](const BlobId& id) {
            auto blob = self->downloaded.extract(id);
            return blob ? std::move(blob.mapped()) : self->context.blobs.read(id);
          });
        },
        [self = shared_from_this()](const Result<std::shared_ptr<const ResidentRegion>>& result) {
          self->done({result.value.value_or(nullptr), self->downloaded_bytes});
        });
  }

  WorkerContext& context;
  std::shared_ptr<LoadedScene> scene;
  uint32_t region = 0;
  std::function<void(FetchedReplica)> done;

  std::vector<std::shared_ptr<const Companion>> at_hand;  // Kept in memory, for `load` to find.
  std::vector<pb::BlobRef> wanted;                        // The last first.
  std::vector<Address> sources;
  std::map<BlobId, Bytes> downloaded;
  uint64_t downloaded_bytes = 0;
};

}  // namespace

void fetch_replica(WorkerContext& context, const std::shared_ptr<LoadedScene>& scene,
                   const ReplicaCache& replica_cache, uint32_t region, const Address& server,
                   std::function<void(FetchedReplica)> done) {
  const auto fetch = std::make_shared<Fetch>(context);
  fetch->scene = scene;
  fetch->region = region;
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
  // First, since a peer that is itself fetching the region answers for it only once it has all.
  want(index.regions()[region].blob, index.regions()[region].bytes);
  fetch->wanted.empty() ? fetch->assemble() : fetch->ask_for_referral(server);
}

}  // namespace ferry
