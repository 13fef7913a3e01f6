#pragma once

#include "coordinator/api/bake_api.h"
#include "coordinator/board/job_board.h"

namespace ferry {

// Answers the gateways' questions at the leader: where tiles and blobs are, and where uploads are
// to go. The data itself never passes through the leader.
class GatewayApi {
 public:
  GatewayApi(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
             SceneLibrary& library, JobBoard& board, BakeApi& bakes)
      : context_(context),
        membership_(membership),
        directory_(directory),
        library_(library),
        board_(board),
        bakes_(bakes) {}

  void serve(const pb::GatewayQuery& query, const Endpoint::Respond& send);

 private:
  void locate_tiles(const pb::LocateTiles& request, const Endpoint::Respond& respond);
  bool are_final(const pb::LocateTiles& request) const;
  pb::Response tile_locations(const pb::LocateTiles& request) const;
  void locate_blob(const pb::LocateBlob& request, const Endpoint::Respond& respond);
  pb::Response place_upload(const pb::PlaceUpload& request, const std::string& artist);
  void note_upload(const pb::NoteUpload& note, const Endpoint::Respond& respond);
  pb::Response place_bake(const pb::PlaceBake& request, const std::string& artist);
  void note_baked(const pb::NoteBaked& note, const Endpoint::Respond& respond);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  SceneLibrary& library_;
  JobBoard& board_;
  BakeApi& bakes_;
};

}  // namespace ferry
