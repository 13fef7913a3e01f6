#include "client/bake/summary_cache.h"

#include <thread>

#include "client/side_by_side.h"
#include "protocol/wire/bake_terms.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

// Few enough that a look-up is a few requests on any farm. Each holds 32,000 entries.
constexpr uint32_t kShards = 32;
constexpr size_t kLanes = 8;
// Clients must soon agree again on who keeps each shard, after a worker has come or gone.
constexpr auto kListingPeriod = 2s;
// A worker that is up may be busy, or be about to be called down.
constexpr auto kPatience = 5s;
constexpr auto kSummaryRetryPause = 100ms;

// It starts the first piece.
struct Header {
  BlobId checksum;
  uint64_t pieces;
};
constexpr uint64_t kPieceBytes = kMaxCacheValueBytes - sizeof(Header);
constexpr uint64_t kMostPieces = 1024;

}  // namespace

BlobId SummaryCache::key_of_piece(const BlobId& key, uint64_t piece) const {
  return {hash_of(key.high, salt_, piece), hash_of(key.low, salt_, piece)};
}

void SummaryCache::store(std::span<const Entry> entries) {
  std::vector<Piece> pieces;
  for (const auto& [key, value] : entries) {
    const uint64_t count = divide_up<uint64_t>(value.size(), kPieceBytes);
    for (uint64_t number = 0; number < count; ++number) {
      Piece& piece = pieces.emplace_back(Piece{key_of_piece(key, number)});
      if (number == 0) put(piece.bytes, Header{BlobId::of(value), count});
      const ByteView rest = ByteView(value).subspan(number * kPieceBytes);
      append(piece.bytes, rest.first(min(rest.size(), kPieceBytes)));
    }
  }
  by_shard(pieces, [&](uint32_t shard, std::span<Piece* const> rest) {
    while (!rest.empty()) {
      pb::CacheAccess access;
      std::vector<BlobId> keys;
      for (uint64_t bytes = 0;
           !rest.empty() && bytes < kMaxCacheValueBytes && keys.size() < kMaxKeysPerRequest;
           rest = rest.subspan(1)) {
        keys.push_back(rest[0]->key);
        access.add_values(rest[0]->bytes.data(), rest[0]->bytes.size());
        bytes += rest[0]->bytes.size();
      }
      access.set_stored_keys(pack_ids(keys));
      if (!ask(shard, access)) return;
    }
  });
}

std::vector<Bytes> SummaryCache::look_up(std::span<const BlobId> keys, bool takes_published) {
  std::vector<Piece> firsts;
  for (const BlobId& key : keys) firsts.push_back({key_of_piece(key, 0)});
  fetch(firsts, takes_published);

  std::vector<Header> headers(keys.size());
  std::vector<Bytes> values(keys.size());
  std::vector<Piece> others;
  std::vector<size_t> owners;
  for (size_t place = 0; place < keys.size(); ++place) {
    const Bytes first = std::move(firsts[place].bytes);
    if (first.size() < sizeof(Header)) continue;
    ByteReader reader(first);
    headers[place] = reader.get<Header>();
    append(values[place], reader.rest());
    for (uint64_t number = 1; number < min(headers[place].pieces, kMostPieces); ++number) {
      others.push_back({key_of_piece(keys[place], number)});
      owners.push_back(place);
    }
  }
  fetch(others, takes_published);
  for (size_t i = 0; i < others.size(); ++i) append(values[owners[i]], others[i].bytes);
  for (size_t place = 0; place < keys.size(); ++place) {
    if (BlobId::of(values[place]) != headers[place].checksum) values[place].clear();
  }
  return values;
}

void SummaryCache::fetch(std::vector<Piece>& pieces, bool takes_published) {
  by_shard(pieces, [&](uint32_t shard, std::span<Piece* const> rest) {
    while (!rest.empty()) {
      std::vector<BlobId> keys;
      for (const Piece* piece : rest.first(min(rest.size(), kMaxKeysPerRequest)))
        keys.push_back(piece->key);
      pb::CacheAccess access;
      access.set_wanted_keys(pack_ids(keys));
      access.set_takes_published(takes_published);
      const std::optional<pb::ApiResponse> response = ask(shard, access);
      if (!response || response->cached().empty() || response->cached_size() > std::ssize(keys))
        return;
      for (const std::string& value : response->cached()) {
        rest[0]->bytes.assign(value.begin(), value.end());
        rest = rest.subspan(1);
      }
    }
  });
}

void SummaryCache::by_shard(std::vector<Piece>& pieces,
                            const std::function<void(uint32_t, std::span<Piece* const>)>& work) {
  std::map<uint32_t, std::vector<Piece*>> shards;
  for (Piece& piece : pieces) shards[piece.key.low % kShards].push_back(&piece);
  const std::vector<std::pair<uint32_t, std::vector<Piece*>>> all(shards.begin(), shards.end());
  side_by_side(all.size(), kLanes,
               [&](size_t index) { work(all[index].first, all[index].second); });
}

std::optional<pb::ApiResponse> SummaryCache::ask(uint32_t shard, const pb::CacheAccess& access) {
  pb::ApiRequest request;
  *request.mutable_bake()->mutable_work()->mutable_cache() = access;
  const auto deadline = FarmClient::Clock::now() + kPatience;
  for (int tries = 0; tries < 2 || FarmClient::Clock::now() < deadline; ++tries) {
    request.mutable_bake()->set_worker(holder_of(shard, tries > 0));
    pb::ApiResponse response = farm_.ask(request);
    if (response.status() == pb::ApiResponse::OK) return response;
    std::this_thread::sleep_for(kSummaryRetryPause);
  }
  return std::nullopt;
}

uint32_t SummaryCache::holder_of(uint32_t shard, bool is_in_doubt) {
  const std::lock_guard lock(mutex_);
  const auto age = FarmClient::Clock::now() - listed_at_;
  if (workers_.empty() || age > kListingPeriod || (is_in_doubt && age > kSummaryRetryPause)) {
    pb::ApiRequest request;
    request.mutable_find_baked();
    const pb::ApiResponse response = farm_.call(request);
    if (response.bakers().empty()) throw RefusedForNow("the farm has no worker that can write");
    workers_.clear();
    for (const pb::BakerInfo& baker : response.bakers()) workers_.push_back(baker.worker());
    listed_at_ = FarmClient::Clock::now();
  }
  return std::ranges::max(workers_, {}, [&](uint32_t worker) { return hash_of(shard, worker); });
}

}  // namespace ferry
