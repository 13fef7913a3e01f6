#pragma once

#include <optional>

#include "protocol/api/http_api.h"

// Authorization: whether the caller's role may use a route with this `access`. A request with no
// caller comes from a farm without tokens, where anyone may do anything.
namespace ferry {

bool may_use(const pb::Caller& caller, Access access);

// Stamps the request with the authenticated caller, whatever the client wrote. A job gets the
// caller as its artist, and its request key is prefixed so that it cannot match another artist's.
// An artist's sequence may replace only that artist's files.
// An artist's scene is named "ARTIST/NAME", so only an operator can change what a plain name means.
// Bakes, their rounds, and the keys of summaries and receipts all become the caller's own.
void sign(pb::ApiRequest& request, const pb::Caller& caller);

// Replaces the `change_key` of a push, a removal or a tidy with a hash of it, of the caller and of
// what is asked. So only a true repeat has the same one, however clients choose their keys.
void bind_change_key(pb::ApiRequest& request);

// Returns the job that the caller must own to make this request, if any. The leader checks that.
std::optional<uint32_t> job_to_own(const pb::ApiRequest& request);

// Returns the caller's name, or nothing if the caller may do anything.
std::string artist_in(const pb::ApiRequest& request);

// Returns "ARTIST/NAME", the name under which the farm keeps an artist's scene.
std::string own_scene_name(const pb::Caller& caller, const std::string& name);

}  // namespace ferry
