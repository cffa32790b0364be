// The types of the HTTP API. Generated from its OpenAPI document by `make sdk-types`: do not edit.

export type paths = Record<string, never>;
export type webhooks = Record<string, never>;
export interface components {
    schemas: {
        AuditRecord: {
            action: string;
            actor: string;
            detail: string;
            /** Format: int64 */
            unix_ms: number;
        };
        Change: {
            by?: string;
            /** Format: int64 */
            epoch?: number | bigint;
            expired?: boolean;
            /** @enum {string} */
            kind: "reset" | "records" | "write" | "deleted";
            ops?: components["schemas"]["Op"][];
            replay_of?: string;
            /** Format: int64 */
            seq?: number;
            tenant: string;
            token?: string;
            /** Format: int64 */
            unix_ms?: number;
        };
        ChangesResponse: {
            behind: boolean;
            caught_up: boolean;
            damaged?: string[];
            items: components["schemas"]["Change"][];
            lag_seconds: number;
            next: string;
            unconfirmed?: boolean;
            undone: boolean;
        };
        ClearLosses: {
            ids: string[];
        };
        Commit: {
            ops: components["schemas"]["Op"][];
            /** @description Items it closes. */
            resolves?: string[];
        };
        CommitResponse: {
            /** Format: int64 */
            epoch: number | bigint;
            etag?: string;
            results?: components["schemas"]["OpResult"][];
            /** Format: int64 */
            seq: number;
            span: string;
            token: string;
        };
        Concern: {
            /** @enum {string} */
            region: "east" | "west" | "both";
            text: string;
        };
        Credential: {
            /** Format: int64 */
            created_unix_ms: number;
            name: string;
            revoked: boolean;
            role: string;
            tenant?: string;
            /** @enum {string|null} */
            tenant_first_home: null | "east" | "west";
        };
        CredentialToPut: {
            /** @enum {string} */
            role: "admin" | "application" | "reader" | "tenant";
            /** @description The bearer token. Leave it out to get a random one. */
            secret?: string | null;
            /** @description The one tenant that the role tenant may use. */
            tenant?: string | null;
        } & ({
            /** @enum {string} */
            role?: "tenant";
            /** @example acme */
            tenant: string;
        } | {
            /** @enum {string} */
            role?: "admin" | "application" | "reader";
            /** @enum {unknown} */
            tenant?: null | "";
        });
        DigestResponse: {
            by_tenant?: components["schemas"]["TenantDigest"][];
            differing_replicas?: string[];
            digest: string;
            /** Format: int64 */
            records: number;
            tables: components["schemas"]["TableDigest"][];
            /** Format: int64 */
            tenants: number;
            unconfirmed?: boolean;
            unread_replicas?: string[];
        };
        Done: {
            provisional?: boolean;
        };
        EpochChange: {
            /** Format: int64 */
            after_seq: number;
            cause: string;
            /** Format: int64 */
            epoch: number | bigint;
            /** @enum {string|null} */
            owner: null | "east" | "west";
            /** Format: int64 */
            unix_ms: number;
        };
        Failback: {
            /** @enum {string} */
            to: "east" | "west";
        };
        FailedOp: {
            /** @description The record's, or null if there is no record. */
            etag: string | null;
            key: string;
            /**
             * Format: int32
             * @description Its index in the commit.
             */
            op: number;
            /**
             * @description Absent only while a node of 0.3.0 runs.
             * @enum {string}
             */
            reason?: "etag" | "if" | "min" | "max" | "missing" | "type" | "overflow" | "unique";
        } & {
            [key: string]: unknown;
        };
        Failover: {
            /** @description The operator's word that the region is down. Needed without the witness's vote. */
            confirm_down?: boolean;
            /** @description Say what is at risk, and change nothing. */
            dry_run?: boolean;
            /** @enum {string} */
            from: "east" | "west";
            /**
             * Format: int64
             * @description When the order was given. A region that was down counts its epochs from this. It refuses confirm_down with none.
             */
            unix_ms?: number;
            /** @description With confirm_down, the operator's word that the witness is dead, or was restarted after the region went down. Needed if the witness cannot record the order. */
            witness_stopped?: boolean;
        };
        FailoverPlan: {
            /** Format: int64 */
            events_at_risk: number;
            events_counted: boolean;
            /** @enum {string|null} */
            from: null | "east" | "west";
            from_alive: boolean;
            from_urls: string[];
            needs_confirm_down: boolean;
            needs_witness_stopped: boolean;
            seconds_at_risk: number;
            tenant_names: string[];
            /** Format: int64 */
            tenants: number;
            warnings: string[];
        };
        GetManyResponse: {
            /** Format: int64 */
            epoch: number | bigint;
            items: components["schemas"]["RecordItem"][];
            /** Format: int64 */
            seq: number;
            token: string;
            unconfirmed?: boolean;
        };
        Index: {
            detail?: string;
            expire: boolean;
            fields: string[];
            keys?: string[];
            name: string;
            prefix: string;
            /** @enum {string} */
            state: "building" | "ready" | "failed";
            unique: boolean;
        };
        IndexDefinition: {
            /** @description With one field: its numbers are Unix seconds, and each record is deleted within a minute after its time. */
            expire?: boolean;
            fields: string[];
            /** @description At most 256 bytes of UTF-8, with no control character. */
            prefix?: string;
            unique?: boolean;
        };
        Indexes: {
            items: components["schemas"]["Index"][];
            next: string | null;
        };
        InitResponse: {
            founded: boolean;
        };
        Link: {
            /** Format: int64 */
            backlog_events: number;
            catch_up_seconds: number;
            lag_seconds: number;
            lag_unknown: boolean;
            up: boolean;
        };
        ListAuditResponse: {
            items: components["schemas"]["AuditRecord"][];
            next: string | null;
        };
        ListCredentialsResponse: {
            items: components["schemas"]["Credential"][];
            next: string | null;
        };
        ListLossesResponse: {
            items: components["schemas"]["Loss"][];
            next: string | null;
        };
        ListNodesResponse: {
            items: components["schemas"]["Node"][];
            next: string | null;
        };
        ListOperationsResponse: {
            items: components["schemas"]["Operation"][];
            next: string | null;
        };
        ListResponse: {
            /** Format: int64 */
            epoch: number | bigint;
            items: components["schemas"]["RecordItem"][];
            next: string | null;
            /** Format: int64 */
            seq: number;
            token: string;
            unconfirmed?: boolean;
        };
        ListStrandedResponse: {
            complete: boolean;
            items: components["schemas"]["StrandedWrite"][];
            next: string | null;
        };
        ListTakeoversResponse: {
            items: components["schemas"]["Takeover"][];
            next: string | null;
        };
        ListTenantsResponse: {
            items: components["schemas"]["Tenant"][];
            next: string | null;
        };
        LogEntry: {
            /** Format: int64 */
            cut: number;
            /** Format: int64 */
            epoch?: number | bigint;
            erased?: boolean;
            expired?: boolean;
            kind: string;
            /** Format: int64 */
            offset: number;
            ops?: components["schemas"]["Op"][];
            /** Format: int64 */
            seq?: number;
            stranded: boolean;
            tenant?: string;
            tenants?: components["schemas"]["Tenant"][];
            /** Format: int64 */
            term: number | bigint;
            /** Format: int64 */
            unix_ms: number;
        };
        LogName: {
            name: string;
        };
        LogNames: {
            items: components["schemas"]["LogName"][] | null;
            next: string | null;
        };
        Loss: {
            cause: string;
            cleared: boolean;
            cleared_by?: string;
            /** Format: int64 */
            cleared_unix_ms?: number;
            id: string;
            /** @enum {string|null} */
            region: null | "east" | "west";
            tenants: string[];
            window: components["schemas"]["LossWindow"];
        };
        LossWindow: {
            /** Format: int64 */
            after_offset: number;
            /** Format: int64 */
            from_unix_ms: number;
            log: string;
            /** Format: int64 */
            to_unix_ms: number;
        };
        Move: {
            tenants: string[];
            /** @enum {string} */
            to: "east" | "west";
        };
        NewQuota: {
            /** Format: int64 */
            max_bytes: number | bigint | null;
        };
        Node: {
            /** Format: int64 */
            copies: number;
            /** Format: int64 */
            copies_behind: number;
            directory: boolean;
            /** Format: int64 */
            disk_free_bytes: number;
            /** Format: int64 */
            disk_total_bytes: number;
            grpc: string;
            http: string;
            /** Format: int64 */
            leaders: number;
            name: string;
            /** Format: int64 */
            newest_level: number;
            peer: string;
            state: string;
            version: string;
            zone: string;
        };
        NodeToAdd: {
            /**
             * @description The node's peer address. Not needed if it is running.
             * @example 10.0.0.7:7102
             */
            peer?: string | null;
        };
        NodeTraffic: {
            cpu_seconds: number;
            /** Format: int64 */
            memory_bytes: number;
            node: string;
            read_p99_ms: number;
            /** Format: int64 */
            reads: number;
            /** Format: int64 */
            refused: number;
            write_p99_ms: number;
            /** Format: int64 */
            writes: number;
        };
        Op: {
            /** @description Only if the record holds each value at its JSON Pointer. */
            if?: {
                [key: string]: unknown;
            };
            /** @description As the header If-Match. */
            if_match?: string;
            /**
             * @description As the header If-None-Match.
             * @enum {string}
             */
            if_none_match?: "*";
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example order-1
             */
            put: string;
            /** @description Any JSON document. */
            value: unknown;
        } | {
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example cart-1
             */
            delete: string;
            /** @description Only if the record holds each value at its JSON Pointer. */
            if?: {
                [key: string]: unknown;
            };
            /** @description As the header If-Match. */
            if_match?: string;
            /**
             * @description As the header If-None-Match.
             * @enum {string}
             */
            if_none_match?: "*";
        } | {
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example stock-1
             */
            add: string;
            /**
             * Format: int64
             * @description What to add.
             */
            by: number | bigint;
            /** @description Only if the record holds each value at its JSON Pointer. */
            if?: {
                [key: string]: unknown;
            };
            /** @description As the header If-Match. */
            if_match?: string;
            /**
             * @description As the header If-None-Match.
             * @enum {string}
             */
            if_none_match?: "*";
            /**
             * Format: int64
             * @description The greatest sum allowed.
             */
            max?: number | bigint;
            /**
             * Format: int64
             * @description The least sum allowed.
             */
            min?: number | bigint;
            /** @description A JSON Pointer (RFC 6901) to an integer. */
            path: string;
        } | {
            /** @description Only if the record holds each value at its JSON Pointer. */
            if?: {
                [key: string]: unknown;
            };
            /** @description As the header If-Match. */
            if_match?: string;
            /**
             * @description As the header If-None-Match.
             * @enum {string}
             */
            if_none_match?: "*";
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example order-1
             */
            merge: string;
            /** @description A JSON Merge Patch (RFC 7396). */
            value: unknown;
        } | {
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example buyer-1
             */
            check: string;
            /** @description Only if the record holds each value at its JSON Pointer. */
            if?: {
                [key: string]: unknown;
            };
            /** @description As the header If-Match. */
            if_match?: string;
            /**
             * @description As the header If-None-Match.
             * @enum {string}
             */
            if_none_match?: "*";
        } | {
            /** @description Only if the record holds each value at its JSON Pointer. */
            if?: {
                [key: string]: unknown;
            };
            /** @description As the header If-Match. */
            if_match?: string;
            /**
             * @description As the header If-None-Match.
             * @enum {string}
             */
            if_none_match?: "*";
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example order-1
             */
            into?: string;
            /**
             * @description At most 256 bytes of UTF-8, with no control character.
             * @example order-no
             */
            next: string;
            /**
             * Format: int64
             * @description Only in the ledger: the number that the write was given, which its replay keeps.
             */
            readonly number?: number;
            /** @description A JSON Pointer (RFC 6901) to the member that is set to the number. */
            path?: string;
        };
        OpResult: {
            /** Format: int64 */
            value?: number | bigint;
        };
        Operation: {
            /** Format: int64 */
            conflicting?: number;
            detail: string;
            /** Format: int64 */
            done: number;
            id: string;
            kind: string;
            purged?: boolean;
            /** Format: int64 */
            started_unix_ms: number;
            state: string;
            tenant?: string;
            /** Format: int64 */
            total: number;
        };
        Problem: {
            /**
             * @description Why the request was refused.
             * @enum {string}
             */
            code: "invalid" | "unauthenticated" | "forbidden" | "tenant_not_found" | "not_found" | "stale_epoch" | "idempotency_mismatch" | "conflict" | "stranded" | "lost" | "trimmed" | "precondition_failed" | "too_large" | "overloaded" | "owner_unreachable" | "fenced" | "not_caught_up" | "unavailable" | "disk_full" | "quota_exceeded";
            /** @description What happened, and what to do next. */
            detail: string;
            /**
             * Format: int64
             * @description The current epoch, with stale_epoch. With not_found, that of the prefix that lacks the record; with stranded or lost, of the prefix that survives.
             */
            epoch?: number | bigint;
            /** @description With precondition_failed: each operation that its record does not allow. */
            failed?: components["schemas"]["FailedOp"][];
            /**
             * @description Of a write. not_applied: this attempt never will be. unknown: it may be; retry with the same Idempotency-Key.
             * @enum {string}
             */
            outcome?: "not_applied" | "unknown";
            /**
             * @description The current owner, with stale_epoch.
             * @enum {string}
             */
            owner?: "east" | "west";
            /** @description With stranded, until the deposed region has rejoined: a rival takeover, or the loss of the survivor's disks, could still put the write back in force. */
            provisional?: boolean;
            /** Format: int64 */
            status: number;
            title: string;
            /** @description What Homeport-Token has. With lost, of a log: the mark to go on with. */
            token?: string;
        } & {
            [key: string]: unknown;
        };
        ReadLogResponse: {
            /** Format: int64 */
            end: number;
            items: components["schemas"]["LogEntry"][];
            mark: string;
            next: string | null;
            unconfirmed?: boolean;
        };
        Reads: {
            keys: string[];
        };
        RecordItem: {
            absent?: boolean;
            etag?: string;
            key: string;
            /** @description Any JSON document. */
            value?: unknown;
        };
        Replay: {
            /** @description Replay even over records that have changed since. It passes no guard. */
            force?: boolean;
            /** @description The item's current_digest. Replay only if its records still hold the documents that came with that, even by force. */
            if_current?: string;
        };
        Replays: {
            /**
             * @description Only this tenant's writes.
             * @example acme
             */
            tenant?: string;
        };
        Route: {
            copies: number[];
        };
        RouteNode: {
            down: boolean;
            grpc: string;
            http: string;
            name: string;
        };
        RoutesResponse: {
            catching_up: boolean;
            nodes: components["schemas"]["RouteNode"][];
            /** @enum {string|null} */
            region: null | "east" | "west";
            shards: components["schemas"]["Route"][];
            via_gateway: boolean;
        };
        Secret: {
            /** @description The other region has not yet recorded the end of the old secret. */
            provisional?: boolean;
            /** @description The bearer token. It is not kept, and cannot be shown again. */
            secret: string;
        };
        ShardStatus: {
            alarm: string;
            /** Format: int64 */
            backlog_events: number;
            /** Format: int64 */
            bytes: number;
            catch_up_seconds: number;
            catching_up: boolean;
            /** Format: int64 */
            creations_open: number;
            draining_seconds: number;
            /** Format: int64 */
            exact_term: number;
            handovers_pending: boolean;
            history: string;
            lag_seconds: number;
            leader: string;
            linked: boolean;
            log_reach_seconds: number;
            logs_trimmed: boolean;
            /** Format: int64 */
            losses_open: number;
            /** Format: int64 */
            missing_events: number;
            /** Format: int64 */
            raft_term: number;
            /** Format: int64 */
            requests: number;
            /** @enum {string|null} */
            ruler: null | "east" | "west";
            settled: boolean;
            /** Format: int64 */
            shard: number;
            stalled: boolean;
            state: string;
            stranded_complete: boolean;
            /** Format: int64 */
            stranded_open: number;
            /** Format: int64 */
            takeover_id: number;
            /** Format: int64 */
            tenants: number;
            /** Format: int64 */
            tenants_away: number;
            /** Format: int64 */
            tenants_in_transit: number;
            tenants_in_transit_names: string[];
            /** Format: int64 */
            tenants_owned: number;
            /** Format: int64 */
            term: number | bigint;
            writable: boolean;
        };
        StatusResponse: {
            alarms: string[];
            catching_up: boolean;
            /** Format: int64 */
            copies_behind: number;
            /** Format: int64 */
            creations_open: number;
            /** @enum {string|null} */
            deposed: null | "east" | "west";
            history: string;
            link: components["schemas"]["Link"];
            log_reach_seconds: number;
            /** Format: int64 */
            losses_open: number;
            nodes_silent: string[];
            nodes_unused: string[];
            /** @enum {string|null} */
            region: null | "east" | "west";
            /** Format: int64 */
            shard_count: number;
            shards?: components["schemas"]["ShardStatus"][];
            /** Format: int64 */
            shards_silent: number;
            /** Format: int64 */
            shards_stalled: number;
            state: string;
            stranded_complete: boolean;
            /** Format: int64 */
            stranded_open: number;
            /** Format: int64 */
            tenants: number;
            /** Format: int64 */
            tenants_away: number;
            /** Format: int64 */
            tenants_in_transit: number;
            tenants_in_transit_names: string[];
            /** Format: int64 */
            tenants_owned: number;
            /** Format: int64 */
            term: number | bigint;
            traffic: components["schemas"]["NodeTraffic"][];
            versions: components["schemas"]["Versions"];
            waits: components["schemas"]["Wait"][];
            witness: string;
            witness_answers: boolean;
            witness_keeps_no_file: boolean;
        };
        StatusesToJudge: {
            /** @description East's answer to GET /v1/status, or a string that says why it gave none. */
            east: unknown;
            /** @description West's, likewise. */
            west: unknown;
        };
        StrandedOp: {
            /** @description Any JSON document. */
            before: unknown;
            /** @description Any JSON document. */
            current: unknown;
            if_absent?: boolean;
            if_match?: string;
            key: string;
            null_documents?: string[];
            /** @description Any JSON document. */
            value: unknown;
        };
        StrandedSummary: {
            /** Format: int64 */
            clean: number;
            /** Format: int64 */
            conflicting: number;
            /** Format: int64 */
            open: number;
            /** Format: int64 */
            superseded?: number;
            tenant: string;
            /** Format: int64 */
            unjudged?: number;
        };
        StrandedWrite: {
            asked?: components["schemas"]["Op"][];
            before_omitted?: boolean;
            before_unknown?: boolean;
            /** @enum {string|null} */
            conflict: null | "written" | "unknown" | "earlier" | "key" | "tenant" | "quota" | "guard";
            conflict_key?: string;
            current_digest?: string;
            current_omitted?: boolean;
            emptied?: boolean;
            /** Format: int64 */
            epoch: number | bigint;
            force_refusal?: string;
            /** @enum {string} */
            home?: "east" | "west";
            id: string;
            idempotency_key: string;
            incomplete?: boolean;
            /** @enum {string} */
            kind: "write" | "creation";
            made?: components["schemas"]["CommitResponse"];
            may_be_in_force?: boolean;
            ops: components["schemas"]["StrandedOp"][];
            outcome_unknown?: boolean;
            resolved_by?: string;
            /** Format: int64 */
            resolved_unix_ms?: number;
            resolves?: string[];
            /** Format: int64 */
            seq: number;
            /** @enum {string|null} */
            state: null | "open" | "replayed" | "discarded" | "superseded";
            tenant: string;
            /** Format: int64 */
            term: number | bigint;
            token: string;
            /** Format: int64 */
            written_unix_ms: number;
        };
        SummarizeStrandedResponse: {
            complete: boolean;
            items: components["schemas"]["StrandedSummary"][];
            next: string | null;
        };
        TableDigest: {
            digest: string;
            table: string;
        };
        Takeover: {
            complete: boolean;
            /** @enum {string|null} */
            from: null | "east" | "west";
            loss_windows: components["schemas"]["LossWindow"][];
            reason: string;
            /** Format: int64 */
            stranded_writes: number;
            /** Format: int64 */
            tenants: number;
            /** Format: int64 */
            term: number | bigint;
            /** Format: int64 */
            undone_creations: number;
            /** Format: int64 */
            undone_moves: number;
            /** Format: int64 */
            undone_quotas: number;
            undone_settings_of: string[];
            /** Format: int64 */
            unix_ms: number;
        };
        Tenant: {
            /** Format: int64 */
            bytes: number;
            /** Format: int64 */
            epoch: number | bigint;
            /** @enum {string|null} */
            first_home: null | "east" | "west";
            history?: components["schemas"]["EpochChange"][];
            /** @enum {string|null} */
            home: null | "east" | "west";
            /** Format: int64 */
            index_bytes?: number;
            indexes?: components["schemas"]["Index"][];
            /** Format: int64 */
            max_bytes: number | bigint | null;
            own_quota: boolean;
            /** @enum {string|null} */
            owner: null | "east" | "west";
            /** Format: int64 */
            records: number;
            /** Format: int64 */
            seq: number;
            /** Format: int64 */
            shard: number;
            tenant: string;
            token?: string;
            unconfirmed?: boolean;
        };
        TenantDigest: {
            ledger_digest: string;
            /** Format: int64 */
            records: number;
            records_digest: string;
            tables: components["schemas"]["TableDigest"][];
            tenant: components["schemas"]["Tenant"];
        };
        TenantToCreate: {
            /** @enum {string} */
            home: "east" | "west";
            indexes?: {
                [key: string]: components["schemas"]["IndexDefinition"];
            };
        };
        Verdict: {
            /** @description What to do next. */
            advice: string[] | null;
            /** @description Everything that needs attention. */
            concerns: components["schemas"]["Concern"][] | null;
            /** @description The gravest thing that is true. */
            headline: string;
            /** @description The name of a page in docs/runbooks, or empty. */
            runbook: string;
            /**
             * @description The region that owns no tenant, though it may not know yet.
             * @enum {string}
             */
            taken_over: "east" | "west" | "";
            /** @enum {string} */
            tone: "good" | "warn" | "bad";
            /** @description The regions serve, are linked and have caught up. */
            well: boolean;
        };
        Versions: {
            /** Format: int64 */
            available_level: number;
            awaited: string[];
            /** Format: int64 */
            feature_level: number;
            /** Format: int64 */
            required_level: number;
            running: string[];
        };
        Vouch: {
            /**
             * @description A false word can strand or lose acknowledged writes.
             * @enum {boolean}
             */
            accept_risk: true;
            /** @enum {string} */
            for: "region" | "disks" | "replaced" | "damage" | "recovery" | "fork" | "credentials";
            /** @description Every machine that the region has left is powered off. */
            former_machines_off?: boolean;
            /** @description The word holds only for these, which the status's waits name. */
            histories?: string[] | null;
            /**
             * Format: int64
             * @description When the word was given. A recovery needs it, to count epochs from.
             */
            unix_ms?: number;
        };
        Wait: {
            code: string;
            detail: string;
            history: string;
            /** Format: int64 */
            shard: number | null;
        };
    };
    responses: never;
    parameters: never;
    requestBodies: never;
    headers: never;
    pathItems: never;
}
export type AuditRecord = components['schemas']['AuditRecord'];
export type Change = components['schemas']['Change'];
export type ChangesResponse = components['schemas']['ChangesResponse'];
export type ClearLosses = components['schemas']['ClearLosses'];
export type Commit = components['schemas']['Commit'];
export type CommitResponse = components['schemas']['CommitResponse'];
export type Concern = components['schemas']['Concern'];
export type Credential = components['schemas']['Credential'];
export type CredentialToPut = components['schemas']['CredentialToPut'];
export type DigestResponse = components['schemas']['DigestResponse'];
export type Done = components['schemas']['Done'];
export type EpochChange = components['schemas']['EpochChange'];
export type Failback = components['schemas']['Failback'];
export type FailedOp = components['schemas']['FailedOp'];
export type Failover = components['schemas']['Failover'];
export type FailoverPlan = components['schemas']['FailoverPlan'];
export type GetManyResponse = components['schemas']['GetManyResponse'];
export type Index = components['schemas']['Index'];
export type IndexDefinition = components['schemas']['IndexDefinition'];
export type Indexes = components['schemas']['Indexes'];
export type InitResponse = components['schemas']['InitResponse'];
export type Link = components['schemas']['Link'];
export type ListAuditResponse = components['schemas']['ListAuditResponse'];
export type ListCredentialsResponse = components['schemas']['ListCredentialsResponse'];
export type ListLossesResponse = components['schemas']['ListLossesResponse'];
export type ListNodesResponse = components['schemas']['ListNodesResponse'];
export type ListOperationsResponse = components['schemas']['ListOperationsResponse'];
export type ListResponse = components['schemas']['ListResponse'];
export type ListStrandedResponse = components['schemas']['ListStrandedResponse'];
export type ListTakeoversResponse = components['schemas']['ListTakeoversResponse'];
export type ListTenantsResponse = components['schemas']['ListTenantsResponse'];
export type LogEntry = components['schemas']['LogEntry'];
export type LogName = components['schemas']['LogName'];
export type LogNames = components['schemas']['LogNames'];
export type Loss = components['schemas']['Loss'];
export type LossWindow = components['schemas']['LossWindow'];
export type Move = components['schemas']['Move'];
export type NewQuota = components['schemas']['NewQuota'];
export type Node = components['schemas']['Node'];
export type NodeToAdd = components['schemas']['NodeToAdd'];
export type NodeTraffic = components['schemas']['NodeTraffic'];
export type Op = components['schemas']['Op'];
export type OpResult = components['schemas']['OpResult'];
export type Operation = components['schemas']['Operation'];
export type Problem = components['schemas']['Problem'];
export type ReadLogResponse = components['schemas']['ReadLogResponse'];
export type Reads = components['schemas']['Reads'];
export type RecordItem = components['schemas']['RecordItem'];
export type Replay = components['schemas']['Replay'];
export type Replays = components['schemas']['Replays'];
export type Route = components['schemas']['Route'];
export type RouteNode = components['schemas']['RouteNode'];
export type RoutesResponse = components['schemas']['RoutesResponse'];
export type Secret = components['schemas']['Secret'];
export type ShardStatus = components['schemas']['ShardStatus'];
export type StatusResponse = components['schemas']['StatusResponse'];
export type StatusesToJudge = components['schemas']['StatusesToJudge'];
export type StrandedOp = components['schemas']['StrandedOp'];
export type StrandedSummary = components['schemas']['StrandedSummary'];
export type StrandedWrite = components['schemas']['StrandedWrite'];
export type SummarizeStrandedResponse = components['schemas']['SummarizeStrandedResponse'];
export type TableDigest = components['schemas']['TableDigest'];
export type Takeover = components['schemas']['Takeover'];
export type Tenant = components['schemas']['Tenant'];
export type TenantDigest = components['schemas']['TenantDigest'];
export type TenantToCreate = components['schemas']['TenantToCreate'];
export type Verdict = components['schemas']['Verdict'];
export type Versions = components['schemas']['Versions'];
export type Vouch = components['schemas']['Vouch'];
export type Wait = components['schemas']['Wait'];
export type $defs = Record<string, never>;
export type operations = Record<string, never>;
