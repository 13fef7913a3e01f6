#include "coordinator/gateway/blob_reader.h"

#include "protocol/wire/blob_transfer.h"
#include "store/blob_store.h"

namespace ferry {
namespace {

constexpr size_t kMostRegionsRemembered = 1 << 17;
constexpr Duration kInspectionPause = 10s;

pb::Request read_for(const pb::DownloadRequest& request) {
  if (request.bytes() > kBlobChunkBytes)
    throw BadInput("ask for {} at most", format_size(kBlobChunkBytes));
  pb::Request read;
  read.mutable_read_range()->set_id(request.id());
  read.mutable_read_range()->set_offset(request.offset());
  read.mutable_read_range()->set_bytes(request.bytes());
  return read;
}

}  // namespace

void BlobReader::send(const pb::DownloadRequest& request, const Reply& reply) {
  pb::LocateBlob blob;
  blob.set_id(blob_id(request.id()).hex());
  if (request.has_region()) {
    blob.set_scene(request.scene());
    blob.set_region(request.region());
  }
  locate(
      blob, reply,
      [this, read = read_for(request), copy = request.copy(), reply](std::vector<Address> sources) {
        // The leader lists holders in any order. Sorting makes each value of `copy` mean a
        // different one.
        std::ranges::sort(sources, {},
                          [](const Address& one) { return std::pair(is_in_the_store(one), one); });
        std::rotate(sources.begin(),
                    sources.begin() + static_cast<ptrdiff_t>(copy % sources.size()), sources.end());
        read_from_any(silent_last(std::move(sources)), read, copy > 0, reply);
      });
}

void BlobReader::load(const pb::BlobRef& blob, const Reply& reply,
                      const std::function<void(Bytes)>& then) {
  pb::LocateBlob wanted;
  wanted.set_id(blob.id());
  locate(wanted, reply, [this, blob, reply, then](std::vector<Address> sources) {
    download_blob(context_.endpoint, blob, silent_last(std::move(sources)),
                  reply.catching([reply, then](Result<Bytes> result) {
                    if (!result.value) return reply.try_again(result.error);
                    then(std::move(*result.value));
                  }));
  });
}

void BlobReader::locate(const pb::LocateBlob& blob, const Reply& reply, const WithSources& then) {
  std::optional<Region> region;
  if (blob.has_region()) {
    region.emplace(blob_id(blob.scene()), blob.region());
    const auto known = holders_.find(*region);
    if (known != holders_.end() && !is_cut_off_from_all(known->second)) return then(known->second);
  }
  pb::GatewayQuery query;
  *query.mutable_locate_blob() = blob;
  context_.ask_leader(
      std::move(query), reply, [this, region, reply, then](const pb::GatewayAnswer& found) {
        std::vector<Address> sources(found.sources().begin(), found.sources().end());
        if (sources.empty()) throw RefusedForNow("no worker that is up has the blob");
        // Waiting for each in turn would only keep the client from another gateway.
        if (is_cut_off_from_all(sources))
          return reply.try_again("this coordinator is cut off from the holders of a blob");
        if (holders_.size() >= kMostRegionsRemembered) holders_.clear();
        if (region && found.store().empty()) holders_[*region] = sources;
        then(std::move(sources));
      });
}

std::vector<Address> BlobReader::silent_last(std::vector<Address> sources) const {
  std::stable_partition(sources.begin(), sources.end(),
                        [this](const Address& one) { return !context_.is_silent(one); });
  return sources;
}

bool BlobReader::is_cut_off_from_all(const std::vector<Address>& sources) const {
  return std::ranges::all_of(sources, std::bind_front(&GatewayContext::is_cut_off_from, &context_));
}

void BlobReader::read_from_any(std::vector<Address> sources, const pb::Request& read,
                               bool follows_damage, const Reply& reply) {
  const Address source = sources.front();
  sources.erase(sources.begin());
  context_.endpoint.call(source, read, kCallTimeout, [=, this](pb::Response response) {
    if (response.error().empty()) {
      pb::ApiResponse answer;
      answer.set_data(std::move(*response.mutable_data()));
      if (follows_damage && is_in_the_store(source))
        return inspect(source, [reply, answer] { reply.send(answer); });
      return reply.send(std::move(answer));
    }
    std::erase_if(holders_,
                  [&](const auto& entry) { return std::ranges::count(entry.second, source) > 0; });
    if (sources.empty()) return reply.refuse(response.error(), 1s);
    read_from_any(sources, read, follows_damage, reply);
  });
}

// Nothing scrubs the store, and a client's word is not enough to doubt a copy. A transfer that
// finds it damaged tells the leader.
void BlobReader::inspect(const Address& source, const Runtime::Task& then) {
  const Instant now = context_.runtime.now();
  std::erase_if(inspected_,
                [&](const auto& entry) { return now - entry.second > kInspectionPause; });
  const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key_at(source));
  if (!part || !inspected_.try_emplace(source, now).second) return then();
  const auto check = [blob = part->blob, hasher = std::make_shared<BlobHasher>()](
                         uint64_t offset, const std::string& chunk, const TransferDone& resume) {
    hasher->add(bytes_of(chunk));
    const bool is_damaged = offset + chunk.size() == blob.bytes && hasher->id() != blob.id;
    resume(is_damaged ? damaged_on_arrival(blob.id) : "");
  };
  stream_blob(context_.endpoint, blob_ref(part->blob.id, part->blob.bytes), {.sources = {source}},
              check, [then](const std::string&) { then(); });
}

}  // namespace ferry
