#pragma once

#include "coordinator/gateway/blob_reader.h"
#include "coordinator/gateway/tile_reader.h"
#include "render/film/tile_grid.h"

namespace ferry {

// Fetches a job's pixels from their keepers for a client: as states, as the tiles of an EXR, as
// proofs, or as a band of an EXR. Each tile is at the count that the leader reported as recorded
// after the request was made. It caches nothing, and does no pixel work on its loop.
class ImageApi {
 public:
  ImageApi(GatewayContext& context, BlobReader& blobs);

  void send_states(const pb::TilesRequest& request, const Reply& reply);
  void send_pixels(const pb::TilesRequest& request, const Reply& reply);
  void send_proofs(const pb::ProofsRequest& request, const Reply& reply);
  void send_band(const pb::BandRequest& request, const Reply& reply);

 private:
  struct Gathering;
  struct Band;

  void gather(const std::shared_ptr<Gathering>& gathering);
  void ask_holders(const std::shared_ptr<Gathering>& gathering, const pb::TileLocations& found);
  void ask_for_tiles(const Address& keeper, pb::ReadTiles request,
                     const std::shared_ptr<Gathering>& gathering);
  void make_room(const std::shared_ptr<Gathering>& growing, uint64_t bytes);
  void start_band(const pb::BandRequest& request, const pb::TileLocations& job, const Reply& reply);
  bool take_over_band(const pb::BandRequest& request, const PixelRect& rect, const Reply& reply);
  void develop_band(const std::shared_ptr<Band>& band, uint32_t first_tile, const Reply& reply);

  GatewayContext& context_;
  BlobReader& blobs_;
  TileReader tiles_;
  std::vector<std::weak_ptr<Band>> bands_;               // The bands that are being developed.
  std::vector<std::weak_ptr<Gathering>> large_answers_;  // Those that are partly gathered.
};

}  // namespace ferry
