#include "coordinator/gateway/blob_reader.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr size_t kMostRegionsRemembered = 1 << 17;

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
        read_from_any(std::move(sources), read, reply);
      });
}

void BlobReader::load(const pb::BlobRef& blob, const Reply& reply,
                      const std::function<void(Bytes)>& then) {
  pb::LocateBlob wanted;
  wanted.set_id(blob.id());
  locate(wanted, reply, [this, blob, reply, then](std::vector<Address> sources) {
    download_blob(context_.endpoint, blob, std::move(sources),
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
    if (const auto known = holders_.find(*region); known != holders_.end())
      return then(known->second);
  }
  pb::GatewayQuery query;
  *query.mutable_locate_blob() = blob;
  context_.ask_leader(
      std::move(query), reply, [this, region, then](const pb::GatewayAnswer& found) {
        std::vector<Address> sources(found.sources().begin(), found.sources().end());
        if (sources.empty()) throw RefusedForNow("no worker that is up has the blob");
        if (holders_.size() >= kMostRegionsRemembered) holders_.clear();
        if (region && found.store().empty()) holders_[*region] = sources;
        then(std::move(sources));
      });
}

void BlobReader::read_from_any(std::vector<Address> sources, const pb::Request& read,
                               const Reply& reply) {
  const Address source = sources.front();
  sources.erase(sources.begin());
  context_.endpoint.call(source, read, kCallTimeout, [=, this](pb::Response response) {
    if (response.error().empty()) {
      pb::ApiResponse answer;
      answer.set_data(std::move(*response.mutable_data()));
      return reply.send(std::move(answer));
    }
    std::erase_if(holders_,
                  [&](const auto& entry) { return std::ranges::count(entry.second, source) > 0; });
    if (sources.empty()) return reply.refuse(response.error(), 1s);
    read_from_any(sources, read, reply);
  });
}

}  // namespace ferry
