#include "coordinator/gateway/blob_reader.h"

#include "protocol/wire/blob_transfer.h"
#include "protocol/wire/page_name.h"
#include "scene/texture.h"

namespace ferry {
namespace {

constexpr size_t kMostRegionsRemembered = 1 << 17;
constexpr Duration kReadTimeout = 8s;

pb::Request read_for(const pb::DownloadRequest& request) {
  pb::Request read;
  const BlobId id = blob_id(request.blob());
  if (request.page_bytes() == 0) {
    *read.mutable_read_blob()->mutable_blob() = blob_ref(id, request.blob().bytes());
    read.mutable_read_blob()->set_offset(request.offset());
    return read;
  }
  if (request.page_bytes() > kMaxPageBytes || request.offset() > UINT32_MAX)
    throw BadInput("no texture has such a page");
  const PageName page{id, static_cast<uint32_t>(request.offset()), request.page_bytes()};
  read.mutable_read_pages()->set_names(std::string(text_of(bytes_of(std::span(&page, 1)))));
  read.mutable_read_pages()->set_mode(pb::ReadPages::MUST_SERVE);
  read.mutable_read_pages()->set_asker(kNoWorker);
  return read;
}

}  // namespace

void BlobReader::send(const pb::DownloadRequest& request, const Reply& reply) {
  pb::LocateBlob blob;
  blob.set_id(blob_id(request.blob()).hex());
  if (request.has_region()) {
    blob.set_scene(request.scene());
    blob.set_region(request.region());
  }
  locate(blob, reply, [this, read = read_for(request), reply](std::vector<Address> sources) {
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
        if (region) holders_[*region] = sources;
        then(std::move(sources));
      });
}

// The first source is the region's server, which is the likeliest to have its pages cached.
void BlobReader::read_from_any(std::vector<Address> sources, const pb::Request& read,
                               const Reply& reply) {
  const Address source = sources.front();
  sources.erase(sources.begin());
  context_.endpoint.call(source, read, kReadTimeout, [=, this](pb::Response response) {
    if (response.error().empty()) {
      pb::ApiResponse answer;
      answer.set_data(std::move(*response.mutable_data()));
      return reply.send(std::move(answer));
    }
    std::erase_if(holders_, [&](const auto& entry) { return entry.second.front() == source; });
    if (sources.empty()) return reply.refuse(response.error(), 1s);
    read_from_any(sources, read, reply);
  });
}

}  // namespace ferry
