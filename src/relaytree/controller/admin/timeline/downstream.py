"""The sites whose video passes a node or trunk. A search for one of them must find that resource's problems."""

from collections.abc import Iterable

import numpy as np

from relaytree.controller.admin.problems import Finding, ProblemKind
from relaytree.controller.admin.timeline.entry import Scope, create_scope
from relaytree.model.node_plan import NO_NODE, PRIMARY_SOURCE
from relaytree.model.plan import Plan

_RESOURCE_KINDS = frozenset(
    {ProblemKind.LOST_NODES, ProblemKind.LOST_TRUNKS, ProblemKind.SLOW_RESOURCES, ProblemKind.OVERLOADED_NODES}
)
# More new resources than this at one time are assumed to affect every site.
MAX_TRACED_RESOURCE_COUNT = 64


def add_downstream_sites(plan: Plan, scope: Scope) -> Scope:
    """`scope` names nodes, or else the sites of a trunk or one whole site."""
    sites, sources = sorted(scope.sites or ()), plan.routes[:, :, PRIMARY_SOURCE]
    if not sites:
        return scope
    node_sites = np.full(NO_NODE + 1, len(sources), np.intp)  # The value for `NO_NODE` is an extra row.
    node_sites[: len(plan.topology.nodes)] = [node.site for node in plan.topology.nodes]
    is_source = np.zeros(NO_NODE + 1, np.bool_)
    is_source[list(scope.nodes) or np.flatnonzero(np.isin(node_sites, sites))] = True
    is_direct = is_source[sources]
    if not scope.nodes and len(sites) > 1:
        is_direct &= np.isin(np.arange(len(sources)), sites)[:, None] & (node_sites[sources] != np.c_[: len(sources)])
    channels = np.flatnonzero(is_direct.any(axis=0))
    is_affected, parent_sites = np.pad(is_direct[:, channels], ((0, 1), (0, 0))), node_sites[sources[:, channels]]
    while (is_added := np.take_along_axis(is_affected, parent_sites, axis=0) & ~is_affected[:-1]).any():
        is_affected[:-1] |= is_added
    return create_scope(scope.channel, scope.nodes, {*sites, *np.flatnonzero(is_affected.any(axis=1)).tolist()})


class DownstreamSites:
    """It traces the previous sample's plan, because the plan that declares a loss already avoids the resource."""

    def __init__(self) -> None:
        self._plan: Plan | None = None
        self._scopes: dict[Scope, Scope] = {}

    def extend_findings(self, plan: Plan, findings: Iterable[Finding]) -> list[Finding]:
        findings = list(findings)
        scopes = {finding.scope for finding in findings if finding.kind in _RESOURCE_KINDS}
        new_scopes, previous_plan = scopes - self._scopes.keys(), self._plan or plan
        self._plan, self._scopes = plan, {scope: self._scopes[scope] for scope in scopes - new_scopes}
        for scope in new_scopes:
            is_traced = len(new_scopes) <= MAX_TRACED_RESOURCE_COUNT
            self._scopes[scope] = add_downstream_sites(previous_plan, scope) if is_traced else Scope(nodes=scope.nodes)
        return [
            finding._replace(scope=self._scopes[finding.scope]) if finding.kind in _RESOURCE_KINDS else finding
            for finding in findings
        ]
