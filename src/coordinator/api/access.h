#pragma once

#include <optional>

#include "protocol/api/http_api.h"

// What the `access` column of the table of routes means. A request with no caller comes from a farm
// without tokens, where anyone may do anything.
namespace ferry {

bool may_use(const pb::Caller& caller, Access access);

// Makes the request the caller's, whatever it said. A job gets their name as its artist, and its
// request key cannot be anyone else's. An artist's scene is named "ARTIST/NAME", so that only an
// operator can change what a plain name means.
void sign(pb::ApiRequest& request, const pb::Caller& caller);

// The job that must be the caller's own, if there is one. Only the leader knows whose it is.
std::optional<uint32_t> job_to_own(const pb::ApiRequest& request);

// What an artist's scene of that name is called on the farm.
std::string own_scene_name(const pb::Caller& caller, const std::string& name);

}  // namespace ferry
